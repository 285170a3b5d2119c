package io.relaymem.bench.relaymem;

import com.google.common.base.Suppliers;
import io.netty.channel.EventLoop;
import io.relaymem.api.Credentials;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.plain.PlainDriver;
import io.relaymem.bench.spi.ClientZone;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Action;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.RelaymemClient;
import io.relaymem.client.core.Addresses;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.Discovery;
import io.relaymem.client.core.RespProtocol;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** A cluster or fleet known only by RESP addresses. Its processes may run on other machines. */
public class EndpointTarget implements Target {
    private static final int DELETION_CONCURRENCY = 256;

    private final ClientOptions options;
    private final Map<ClientOptions, RelaymemClient> sharedClients = new ConcurrentHashMap<>();

    /** The layout of the latest driver, because the fleet may change during a run. */
    private volatile Supplier<List<ClusterLayout>> layout;

    public EndpointTarget(List<InetSocketAddress> addresses, Credentials credentials) {

        options = ClientOptions.DEFAULTS.withCredentials(credentials);
        layout = Suppliers.ofInstance(Discovery.discoverClusters(addresses, options));
    }

    final ClientOptions getOptions() {
        return options;
    }

    final List<ClusterLayout> getClusters() {
        return layout.get();
    }

    @Nullable
    ClientZone findZone(DriverOptions driverOptions) {
        return driverOptions.findZone(listRemoteNodes());
    }

    @Override
    public String getName() {
        return "relaymem";
    }

    @Override
    public List<Long> getProcessIds() {
        return List.of();
    }

    @Override
    public Driver openDriver(EventLoop loop, DriverOptions driverOptions) {

        List<ClusterLayout> clusters = getClusters();
        ClientDriver driver = new ClientDriver(
                        loop,
                        clusters,
                        options.credentials(),
                        driverOptions,
                        findZone(driverOptions),
                        RespProtocol::new)
                .followLayout(clusters);
        layout = driver::getClusters;
        return driver;
    }

    @Override
    public Driver openPlainDriver(EventLoop loop, DriverOptions driverOptions, int clientCount) {
        if (getClusters().size() > 1) {
            throw new BenchException("client=plain needs one cluster, but the fleet has "
                    + getClusters().size());
        }
        return PlainDriver.connectClients(
                loop, listRemoteNodes(), options.credentials(), clientCount, findZone(driverOptions));
    }

    @Override
    public Driver openApiDriver(EventLoop loop, DriverOptions driverOptions) {
        ClientOptions clientOptions = ClientDriver.createOptions(
                getClusters(), options.credentials(), driverOptions, findZone(driverOptions));
        if (!driverOptions.shared()) {
            RelaymemClient client = connectClient(clientOptions);
            return new ApiDriver(loop, client, client::close);
        }
        RelaymemClient client = sharedClients.computeIfAbsent(clientOptions, this::connectClient);
        // The drivers of a generator are closed together.
        return new ApiDriver(loop, client, () -> {
            sharedClients.remove(clientOptions, client);
            client.close();
        });
    }

    @Override
    public RelaymemClient connectClient() {
        return connectClient(options);
    }

    private RelaymemClient connectClient(ClientOptions clientOptions) {
        return RelaymemClient.connect(
                clientOptions,
                listRemoteNodes().stream().map(Addresses::formatAddress).toArray(String[]::new));
    }

    @Override
    public String applyAction(Action action) {
        return "external event " + action.name().toLowerCase(Locale.ROOT);
    }

    @Override
    public List<InetSocketAddress> listRemoteNodes() {
        return getClusters().stream()
                .flatMap(cluster -> cluster.nodes().stream())
                .toList();
    }

    @Override
    public void deleteNamespaces(List<String> namespaces) {
        try (RelaymemClient client = connectClient()) {
            namespaces.stream()
                    .map(namespace -> client.writeAsync(namespace, Change.forgetAll()))
                    .gather(Gatherers.windowFixed(DELETION_CONCURRENCY))
                    .forEach(window -> window.forEach(CompletableFuture::join));
        }
    }

    @Override
    public void close() {}
}
