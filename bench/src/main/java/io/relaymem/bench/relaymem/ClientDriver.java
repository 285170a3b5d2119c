package io.relaymem.bench.relaymem;

import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.relaymem.api.Credentials;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Request;
import io.relaymem.api.WriteResult;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.core.Callback;
import io.relaymem.client.core.ClientCore;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.Protocol;
import io.relaymem.client.core.RecallReply;
import java.util.List;
import java.util.function.Function;

/** Sends the generator's requests through the core of the Java client. */
final class ClientDriver implements Driver {
    private final ClientCore core;

    ClientDriver(
            EventLoop loop,
            List<ClusterLayout> clusters,
            Credentials credentials,
            DriverOptions driverOptions,
            Function<ClientOptions, Protocol> protocol) {
        int nodeCount =
                clusters.stream().mapToInt(cluster -> cluster.nodes().size()).sum();
        ClientOptions options = ClientOptions.DEFAULTS
                .withConnections(
                        Math.ceilDiv(driverOptions.connectionCount(), nodeCount), driverOptions.pipelineDepth())
                .withProbes(driverOptions.probes())
                .withCredentials(credentials);
        core = new ClientCore(loop, EpollSocketChannel::new, protocol.apply(options), clusters, options);
    }

    @Override
    public void submit(Request request, Completion completion) {
        core.submitRequest(request, new CompletionCallback(completion));
    }

    @Override
    public void close() {
        core.close();
    }

    /** Passes the client's outcome to the generator. */
    private record CompletionCallback(Completion completion) implements Callback {
        @Override
        public void onWritten(WriteResult result) {
            completion.onWritten(result.index(), result.count());
        }

        @Override
        public void onRecalled(RecallReply reply) {
            completion.onRecalled(reply);
        }

        @Override
        public void onFailed(ErrorCode code, String message) {
            completion.onFailed(code, message);
        }
    }
}
