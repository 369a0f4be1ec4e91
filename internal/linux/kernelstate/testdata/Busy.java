// Busy keeps threads allocating, and answers each line of its input after a collection.
class Busy {
    static volatile Object garbage;

    public static void main(String[] arguments) throws Exception {
        var started = new java.util.concurrent.CountDownLatch(20);
        for (int i = 0; i < 20; i++) {
            new Thread(() -> {
                for (started.countDown(); ; java.util.concurrent.locks.LockSupport.parkNanos(5_000_000)) {
                    garbage = new byte[10_000];
                }
            }).start();
        }
        started.await();
        var input = new java.io.BufferedReader(new java.io.InputStreamReader(System.in));
        while (input.readLine() != null) {
            System.gc();
            System.out.println("done");
        }
    }
}
