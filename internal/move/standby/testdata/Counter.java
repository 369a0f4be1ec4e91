import java.io.*;
import java.net.*;

// Counts the lines that it is sent, beside 200 threads that wait.
public class Counter {
    public static void main(String[] arguments) throws Exception {
        for (int i = 0; i < 200; i++) {
            new Thread(() -> { while (true) java.util.concurrent.locks.LockSupport.park(); }).start();
        }
        ServerSocket listener = new ServerSocket(7000);
        for (long count = 0; ; ) {
            try (Socket client = listener.accept()) {
                BufferedReader in = new BufferedReader(new InputStreamReader(client.getInputStream()));
                while (in.readLine() != null) {
                    client.getOutputStream().write((++count + " 0\n").getBytes());
                }
            }
        }
    }
}
