package io.relaymem.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.reflect.Reflection;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.parse.Field;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.server.request.ReplicaGateway;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares the names in {@code openapi.json} with the server's tables. {@code typescript/test/openapi.test.mjs} compares
 * its schemas with the responses of real nodes.
 */
class OpenApiTest {
    private static JsonNode description;

    @BeforeAll
    static void readDescription() throws IOException {
        description = new ObjectMapper().readTree(StaticFiles.class.getResourceAsStream("openapi.json"));
    }

    @Test
    void describesEveryEndpointWithItsMethod() {
        OperatorEndpoints endpoints = new OperatorEndpoints(
                /* statusSource= */ null, createUnusedReplica(), /* metrics= */ null, /* tokens= */ null);
        Map<String, String> expectedMethods = new HashMap<>();
        Stream.of(RequestKind.values()).forEach(kind -> expectedMethods.put("/v1/" + kind.getLabel(), "post"));
        endpoints.listPaths().stream()
                .filter(path -> !path.equals("/") && !path.startsWith("/dashboard/"))
                .forEach(path -> expectedMethods.put(
                        path, endpoints.findMethod(path).name().toLowerCase(Locale.ROOT)));

        assertThat(description
                        .get("paths")
                        .propertyStream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey,
                                path -> path.getValue().fieldNames().next())))
                .containsExactlyInAnyOrderEntriesOf(expectedMethods);
    }

    @ParameterizedTest
    @EnumSource
    void describesTheFieldsOfEachDataRequest(RequestKind kind) {
        String reference = description
                .at("/paths/~1v1~1" + kind.getLabel() + "/post/requestBody/content/application~1json/schema/$ref")
                .asText();
        JsonNode schema = description.at(reference.substring("#".length()));

        assertThat(schema.path("required").valueStream().map(JsonNode::asText))
                .containsExactlyInAnyOrderElementsOf(listFields(kind::requiresField));
        assertThat(schema.get("properties").propertyStream().map(Map.Entry::getKey))
                .containsExactlyInAnyOrderElementsOf(listFields(kind::acceptsField));
    }

    @Test
    void describesEveryErrorCode() {
        assertThat(description
                        .at("/components/schemas/ErrorCode/enum")
                        .valueStream()
                        .map(code -> ErrorCode.valueOf(code.asText())))
                .containsExactlyInAnyOrder(ErrorCode.values());
    }

    private static List<String> listFields(Predicate<Field> isIncluded) {
        return Stream.of(Field.values())
                .filter(isIncluded)
                .map(Field::getJsonName)
                .toList();
    }

    private static ReplicaGateway createUnusedReplica() {
        return Reflection.newProxy(ReplicaGateway.class, (_, method, _) -> {
            throw new UnsupportedOperationException(method.getName());
        });
    }
}
