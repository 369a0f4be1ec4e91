import java.io.*;
import java.net.*;
import java.util.*;

// A counter that makes garbage, and keeps its number in a structure that the collector moves.
public class Counter {
    static final ArrayDeque<long[]> recent = new ArrayDeque<>();

    static synchronized long next() {
        long[] fresh = new long[4000];
        Arrays.fill(fresh, recent.isEmpty() ? 1 : recent.getLast()[3999] + 1);
        recent.add(fresh);
        if (recent.size() > 300 && recent.remove()[2000] != fresh[0] - 300) return 0;
        return fresh[0];
    }

    public static void main(String[] arguments) throws IOException {
        for (ServerSocket listener = new ServerSocket(7);;) {
            Socket caller = listener.accept();
            new Thread(() -> {
                try (caller) {
                    BufferedReader lines = new BufferedReader(new InputStreamReader(caller.getInputStream()));
                    while (lines.readLine() != null) caller.getOutputStream().write((next() + "\n").getBytes());
                } catch (IOException e) {
                    e.printStackTrace();
                }
            }).start();
        }
    }
}
