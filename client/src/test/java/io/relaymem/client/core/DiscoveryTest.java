package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class DiscoveryTest {
    @Test
    void truncatedNodeTableIsRefused() {
        assertThatThrownBy(() -> Discovery.parseNodeTable("$200\r\na 127.0.0.1:1@0 master - 0 0 1 connected 0-99\n"))
                .hasMessageContaining("incomplete");
    }
}
