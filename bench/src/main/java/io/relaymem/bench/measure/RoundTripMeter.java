package io.relaymem.bench.measure;

import io.relaymem.bench.BenchException;
import io.relaymem.bench.delay.ZoneAddresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** Measures the network's round trip, without the time that a node takes to answer. */
public final class RoundTripMeter {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int ECHO_TIMEOUT_MS = 30_000;
    private static final int CONNECT_TIMEOUT_MS = 1_000;
    private static final int HANDSHAKES_PER_NODE = 20;

    private RoundTripMeter() {}

    /** Echoes one byte between the first two zones, or within the only one, 50 times a second, blocking for {@code duration}. */
    public static RoundTripSummary measureLoopback(Duration duration) {
        long startNanos = System.nanoTime();
        Histogram micros = createHistogram();
        try (ServerSocket listener = new ServerSocket(0, 1, ZoneAddresses.getMeterAddress(1));
                Socket client = new Socket(
                        listener.getInetAddress(), listener.getLocalPort(), ZoneAddresses.getMeterAddress(0), 0);
                Socket server = listener.accept()) {
            for (Socket socket : List.of(client, server)) {
                socket.setTcpNoDelay(true);
                socket.setSoTimeout(ECHO_TIMEOUT_MS);
            }
            do {
                long sentNanos = System.nanoTime();
                client.getOutputStream().write(0);
                server.getOutputStream().write(server.getInputStream().read());
                var _ = client.getInputStream().read();
                recordSample(micros, sentNanos);
                LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
            } while (System.nanoTime() - startNanos < duration.toNanos());
        } catch (IOException e) {
            throw new BenchException("cannot measure the loopback round trip: " + e, e);
        }
        return RoundTripSummary.summarizeHistogram(micros);
    }

    /** Times TCP handshakes, which the kernels of {@code nodes} answer. */
    public static RoundTripSummary measureHandshakes(List<InetSocketAddress> nodes) {
        Histogram micros = createHistogram();
        nodes.forEach(node -> recordHandshakes(node, micros));
        return RoundTripSummary.summarizeHistogram(micros);
    }

    private static void recordHandshakes(InetSocketAddress node, Histogram micros) {
        for (int count = 0; count < HANDSHAKES_PER_NODE; count++) {
            try (Socket socket = new Socket()) {
                // Setting an option creates the file descriptor before the timed call.
                socket.setTcpNoDelay(true);
                long sentNanos = System.nanoTime();
                socket.connect(node, CONNECT_TIMEOUT_MS);
                recordSample(micros, sentNanos);
            } catch (IOException _) {
                // A cluster can be measured while a node is down.
                return;
            }
        }
    }

    private static Histogram createHistogram() {
        return new Histogram(/* numberOfSignificantValueDigits= */ 3);
    }

    private static void recordSample(Histogram micros, long sentNanos) {
        micros.recordValue((System.nanoTime() - sentNanos) / 1_000);
    }
}
