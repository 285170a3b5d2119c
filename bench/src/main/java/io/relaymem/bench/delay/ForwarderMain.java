package io.relaymem.bench.delay;

import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.process.CpuSet;
import io.relaymem.cluster.support.Programs;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The first process of a {@link DelayedNetwork}. It routes 127.0.0.0/8 through a TUN device, and forwards packets until
 * its command exits. Its arguments are its own CPUs, the {@link NetworkModel}, and the command.
 */
public final class ForwarderMain {
    static final String DEVICE_NAME = "relaymem0";
    private static final int DEVICE_QUEUE_LENGTH = 16_384;

    private ForwarderMain() {}

    public static void main(String[] arguments) {
        // Without a forwarder the command would hang, so any failure ends both.
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> {
            System.err.println("error: " + (error instanceof ClusterException ? error.getMessage() : error));
            System.exit(1);
        });
        CpuSet cpus = CpuSet.parseList(arguments[0]);
        List<String> modelAndCommand = List.of(arguments).subList(1, arguments.length);
        CpuSet initialAffinity = CpuSet.readCurrentAffinity();
        cpus.applyToCurrentProcess();
        Path countsFile = startForwarders(NetworkModel.parseArguments(modelAndCommand), cpus);
        List<String> command = new ArrayList<>(List.of("env", PacketCounter.FILE_VARIABLE + "=" + countsFile));
        command.addAll(initialAffinity.wrapCommand(
                modelAndCommand.subList(NetworkModel.ARGUMENT_COUNT, modelAndCommand.size())));
        System.exit(DelayedNetwork.runChildProcess(command));
    }

    /** Returns the file with the packet counts. */
    private static Path startForwarders(NetworkModel model, CpuSet cpus) {
        try {
            requireNewNamespace();
            Path countsFile = Files.createTempFile("relaymem-packets-", "");
            countsFile.toFile().deleteOnExit();
            LinkScheduler links = new LinkScheduler(model);
            List<PacketForwarder> forwarders = new ArrayList<>();
            for (int index = 0; index < Math.max(1, cpus.getCpuCount()); index++) {
                forwarders.add(new PacketForwarder(
                        new TunQueue(DEVICE_NAME), links, new PacketCounter(countsFile, index), !cpus.isEmpty()));
            }
            configureRouting();
            for (int index = 0; index < forwarders.size(); index++) {
                startForwarder(forwarders.get(index), cpus.isEmpty() ? cpus : cpus.selectRange(index, index + 1));
            }
            return countsFile;
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("configure the network namespace", e);
        }
    }

    /** Two polling threads on one CPU would each stop for whole time slices. */
    private static void startForwarder(PacketForwarder forwarder, CpuSet cpus) {
        Thread.ofPlatform().name("forwarder").daemon().start(() -> {
            cpus.applyToCurrentThread();
            forwarder.run();
        });
    }

    /** The routing rules would break any network that is in use. In a new namespace, lo has no address yet. */
    private static void requireNewNamespace() throws IOException {
        if (NetworkInterface.getByName("lo") != null) {
            throw new ClusterException("the packet forwarder must run in a new network namespace");
        }
    }

    private static void configureRouting() throws IOException {
        writeSetting(DEVICE_NAME, "route_localnet", "1");
        writeSetting(DEVICE_NAME, "accept_local", "1");
        runIpCommand("link set lo up");
        runIpCommand("link set %s up mtu %d txqueuelen %d"
                .formatted(DEVICE_NAME, PacketForwarder.MAX_PACKET_BYTES, DEVICE_QUEUE_LENGTH));
        runIpCommand("route add 127.0.0.0/8 src 127.0.0.1 dev " + DEVICE_NAME);
        // Only a packet that arrives from the device is delivered locally. All others take the route above.
        runIpCommand("rule add priority 1 table local iif " + DEVICE_NAME);
        runIpCommand("rule del priority 0");
    }

    private static void writeSetting(String deviceName, String setting, String value) throws IOException {
        Files.writeString(Path.of("/proc/sys/net/ipv4/conf", deviceName, setting), value);
    }

    static void runIpCommand(String arguments) {
        Programs.runProgram(List.of(("ip " + arguments).split(" ", -1)));
    }
}
