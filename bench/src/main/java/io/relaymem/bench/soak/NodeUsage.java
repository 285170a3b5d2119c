package io.relaymem.bench.soak;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.bench.measure.ResourceMonitor;
import java.io.File;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The resources that one node's process holds. */
record NodeUsage(long residentBytes, long diskBytes, long descriptorCount) {
    static final NodeUsage NONE = new NodeUsage(0, 0, 0);

    /** A process or a file that disappears meanwhile counts as 0. */
    static NodeUsage sampleNode(ClusterNode node) {
        return new NodeUsage(
                new ResourceMonitor(() -> List.of(node.pid())).sampleUsage().targetResidentBytes(),
                sumFileBytes(node.dataDir().toFile()),
                listFiles(new File("/proc/" + node.pid() + "/fd")).count());
    }

    NodeUsage mergePeak(NodeUsage other) {
        return new NodeUsage(
                Math.max(residentBytes, other.residentBytes),
                Math.max(diskBytes, other.diskBytes),
                Math.max(descriptorCount, other.descriptorCount));
    }

    String formatText() {
        return "%d MiB resident, %d MiB on disk, %d descriptors"
                .formatted(residentBytes >> 20, diskBytes >> 20, descriptorCount);
    }

    private static long sumFileBytes(File file) {
        return file.isDirectory()
                ? listFiles(file).mapToLong(NodeUsage::sumFileBytes).sum()
                : file.length();
    }

    private static Stream<File> listFiles(File directory) {
        return Stream.ofNullable(directory.listFiles()).flatMap(Arrays::stream);
    }
}
