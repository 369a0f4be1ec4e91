import java.io.*;
import java.net.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;

/** Answers every line as redis answers INCR, in a pool of threads that is mostly idle. */
public class Counter {
    static final AtomicLong count = new AtomicLong();

    public static void main(String[] args) throws IOException {
        ThreadPoolExecutor pool = (ThreadPoolExecutor) Executors.newFixedThreadPool(Integer.parseInt(args[1]));
        pool.prestartAllCoreThreads();
        ServerSocket listener = new ServerSocket(Integer.parseInt(args[0]));
        while (true) {
            Socket client = listener.accept();
            pool.submit(() -> serve(client));
        }
    }

    static Void serve(Socket client) throws IOException {
        try (client) {
            BufferedReader lines = new BufferedReader(new InputStreamReader(client.getInputStream()));
            while (lines.readLine() != null) {
                client.getOutputStream().write((":" + count.incrementAndGet() + "\r\n").getBytes());
            }
        }
        return null;
    }
}
