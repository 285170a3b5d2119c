package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewritePlanStoreTest {
    @Test
    void stateNamespaceHasTheSlotOfItsNamespace() {
        String longName = "x".repeat(250);
        List<String> namespaces = List.of(
                "u1", "{u1}a", "{}a", "a{", "😀".repeat(64), "{u}" + longName, "{" + longName + "}", longName + "{u}");
        assertThat(namespaces).allSatisfy(namespace -> {
            byte[] name = RewritePlanStore.deriveStateNamespace(namespace).getBytes(UTF_8);
            assertThat(name).hasSizeLessThanOrEqualTo(Limits.MAX_NAME_BYTES);
            assertThat(HashSlots.computeSlot(name)).isEqualTo(HashSlots.computeSlot(namespace.getBytes(UTF_8)));
        });
    }
}
