import java.io.*;
import java.net.*;
import java.util.concurrent.*;

/** Keeps values in its heap, and logs each request that replaces one. Most of its 200 threads are idle. */
public class Store {
    static final ConcurrentHashMap<String, byte[]> values = new ConcurrentHashMap<>();
    static FileOutputStream log;

    public static void main(String[] args) throws IOException {
        log = new FileOutputStream("/data/log", true);
        ThreadPoolExecutor pool = new ThreadPoolExecutor(200, 2000, 1, TimeUnit.DAYS, new SynchronousQueue<>());
        pool.prestartAllCoreThreads();
        ServerSocket listener = new ServerSocket(7000, 1024);
        while (true) {
            Socket client = listener.accept();
            pool.submit(() -> serve(client));
        }
    }

    static Void serve(Socket client) throws IOException {
        try (client) {
            client.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(new BufferedInputStream(client.getInputStream()));
            OutputStream out = new BufferedOutputStream(client.getOutputStream());
            byte[] request = new byte[1011];
            while (true) {
                in.readFully(request, 0, 11);
                String key = new String(request, 1, 10);
                if (request[0] == 'G') {
                    out.write(values.get(key));
                } else {
                    in.readFully(request, 11, 1000);
                    if (values.put(key, java.util.Arrays.copyOfRange(request, 11, 1011)) != null) log.write(request);
                    out.write('+');
                }
                if (in.available() == 0) out.flush();
            }
        }
    }
}
