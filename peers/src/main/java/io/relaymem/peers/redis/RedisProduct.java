package io.relaymem.peers.redis;

import io.relaymem.peers.cluster.CondaPackage;

/** The servers that take Redis's configuration and commands. */
public enum RedisProduct {
    REDIS("Redis", "redis-server", "8.8.0", /* hasVectorSets= */ true),
    VALKEY("Valkey", "valkey-server", "9.1.0", /* hasVectorSets= */ false);

    final boolean hasVectorSets;
    private final String productName;
    private final String packageName;
    private final String version;

    RedisProduct(String productName, String packageName, String version, boolean hasVectorSets) {
        this.productName = productName;
        this.packageName = packageName;
        this.version = version;
        this.hasVectorSets = hasVectorSets;
    }

    String formatName() {
        return productName + " " + version;
    }

    CondaPackage getPackage() {
        return new CondaPackage(packageName, version);
    }
}
