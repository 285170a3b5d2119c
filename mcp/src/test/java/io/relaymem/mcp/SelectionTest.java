package io.relaymem.mcp;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SelectionTest {
    @ParameterizedTest
    @ValueSource(strings = {"{\"tags\":[\"food\"]}", "{\"tags\":1}", "{\"tags\":{\"none\":\"food\"}}"})
    void invalidFilterIsLeftForTheClusterToRefuse(String filter) throws IOException {
        Selection selection = new Selection(List.of(), new ObjectMapper().readValue(filter, ObjectNode.class));

        assertThat(selection.excludeTag("model").filter()).hasToString(filter);
    }
}
