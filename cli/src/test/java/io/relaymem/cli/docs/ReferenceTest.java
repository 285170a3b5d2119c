package io.relaymem.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.parse.Field;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeSettings;
import io.relaymem.config.SettingsChange;
import io.relaymem.config.SlotRange;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the tables of the reference pages with the code and with a cluster that has the default settings. */
class ReferenceTest {
    private static final MarkdownPage SETTINGS = MarkdownPage.readPage("docs/reference/settings.md");
    private static final SnakeCaseStrategy NAMING = new SnakeCaseStrategy();
    private static final ObjectMapper MAPPER = new ObjectMapper().setPropertyNamingStrategy(NAMING);

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory,
                ClusterOptions.builder()
                        .nodeCount(3)
                        .basePort(FreePorts.findBasePort())
                        .build());
    }

    @AfterAll
    static void destroyCluster() {
        cluster.destroy();
    }

    @Test
    void errorTableHasEveryCodeWithItsStatus() {
        assertThat(MarkdownPage.readPage("docs/reference/errors.md").listTableRows())
                .map(row -> row.subList(0, 3))
                .containsExactlyInAnyOrderElementsOf(Stream.of(ErrorCode.values())
                        .map(code -> List.of(
                                "`" + code + "`",
                                Integer.toString(code.getHttpStatus()),
                                code.isRetryable() ? "yes" : "no"))
                        .toList());
    }

    @Test
    void operationTableHasEveryOperationWithItsFields() {
        // The text describes these fields once for all operations.
        List<String> commonFields = List.of("namespace", "request_id", "min_index", "with_vector");
        Map<String, List<String>> documentedFields = new HashMap<>();
        for (List<String> row : MarkdownPage.readPage("docs/reference/api.md")
                .getSection("Operations")
                .listTableRows()) {
            documentedFields.put(row.getFirst().replace("`", ""), MarkdownPage.findCodeSpans(row.get(1) + row.get(2)));
        }

        assertThat(documentedFields)
                .containsOnlyKeys(Stream.of(RequestKind.values())
                        .map(RequestKind::getLabel)
                        .toList());
        for (RequestKind kind : RequestKind.values()) {
            assertThat(documentedFields.get(kind.getLabel()))
                    .as(kind.getLabel())
                    .containsExactlyInAnyOrderElementsOf(Stream.of(Field.values())
                            .filter(kind::acceptsField)
                            .map(Field::getJsonName)
                            .filter(Predicate.not(commonFields::contains))
                            .toList());
        }
    }

    @Test
    void configurationTablesHaveEveryKeyOfTheFile() {
        List<String> documentedKeys =
                new ArrayList<>(SETTINGS.getSection("Node configuration").listTableKeys());
        SETTINGS.getSection("Node settings").listTableKeys().forEach(key -> documentedKeys.add("settings." + key));

        assertThat(documentedKeys).containsExactlyInAnyOrderElementsOf(listKeys(NodeConfig.class));
    }

    @Test
    void nodeSettingsHaveTheirDocumentedDefaults() throws IOException {
        JsonNode defaults = MAPPER.valueToTree(MAPPER.readValue("{}", NodeSettings.class));

        assertThat(readDefaults("Node settings")).isEqualTo(selectValues(defaults, NodeSettings.class));
    }

    @Test
    void clusterSettingsHaveTheirDocumentedDefaults() throws IOException {
        JsonNode defaults = MAPPER.readTree(fetchText("/v1/status")).get("settings");

        assertThat(readDefaults("Cluster settings")).isEqualTo(selectValues(defaults, SettingsChange.class));
    }

    @Test
    void statusTablesMatchTheStatusOfANode() throws IOException {
        List<String> fields = MAPPER.readTree(fetchText("/v1/status"))
                .propertyStream()
                .map(Map.Entry::getKey)
                .toList();

        assertThat(MarkdownPage.readPage("docs/internals/requests.md")
                        .getSection("Status")
                        .listTableKeys())
                .containsExactlyInAnyOrderElementsOf(fields);
    }

    @Test
    void metricTablesHaveEveryMetricWithItsLabelAndType() throws IOException {
        List<String> documentedMetrics = new ArrayList<>();
        for (List<String> row :
                MarkdownPage.readPage("docs/reference/metrics.md").listTableRows()) {
            MarkdownPage.findCodeSpans(row.getFirst()).forEach(name -> documentedMetrics.add(name + " " + row.get(1)));
        }

        // A TYPE line precedes the first sample of its metric.
        assertThat(Pattern.compile("# TYPE relaymem_(\\w+) (\\w+)\\n\\w+(?:(\\{\\w+)=)?")
                        .matcher(fetchText("/metrics"))
                        .results()
                        .map(metric -> metric.group(1) + (metric.group(3) == null ? "" : metric.group(3) + "}") + " "
                                + metric.group(2)))
                .containsExactlyInAnyOrderElementsOf(documentedMetrics);
    }

    @Test
    void javaExamplePrintsItsDocumentedOutput(@TempDir Path directory) throws IOException {
        MarkdownPage page = MarkdownPage.readPage("docs/clients/java.md");
        Path sourceFile = Files.writeString(
                directory.resolve("Example.java"),
                page.listCodeBlocks("java")
                        .getFirst()
                        .replace(
                                "127.0.0.1:7401",
                                "127.0.0.1:" + cluster.getNode(1).respPort()));

        ProgramResult result = ProgramResult.runProgram(new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                sourceFile.toString()));

        assertThat(result.requireOutput()).isEqualTo(page.listCodeBlocks("text").getFirst());
    }

    private static String fetchText(String path) throws IOException {
        return IOUtils.toString(
                URI.create("http://127.0.0.1:" + cluster.getNode(1).httpPort() + path), StandardCharsets.UTF_8);
    }

    /** Returns each setting's default, as JSON, from the table in the section {@code heading}. */
    private static Map<String, String> readDefaults(String heading) {
        return SETTINGS.getSection(heading).listTableRows().stream()
                .collect(Collectors.toMap(
                        row -> row.get(0).replace("`", ""), row -> row.get(1).replace("`", "")));
    }

    /** Returns the JSON of each key of {@code recordType} in {@code object}. An omitted key has the value null. */
    private static Map<String, String> selectValues(JsonNode object, Class<?> recordType) {
        return listKeys(recordType).stream()
                .collect(Collectors.toMap(key -> key, key -> String.valueOf(object.get(key))));
    }

    /** Returns the keys of the JSON form of {@code recordType}, such as {@code security.tls.ca_file} and {@code nodes[].id}. */
    private static List<String> listKeys(Class<?> recordType) {
        List<String> keys = new ArrayList<>();
        for (RecordComponent component : recordType.getRecordComponents()) {
            String key = NAMING.translate(component.getName());
            Class<?> valueType = component.getGenericType() instanceof ParameterizedType list
                    ? (Class<?>) list.getActualTypeArguments()[0]
                    : component.getType();
            // A slot range is written as an array of two numbers.
            if (valueType.isRecord() && valueType != SlotRange.class) {
                String prefix = key + (component.getType() == List.class ? "[]." : ".");
                listKeys(valueType).forEach(nestedKey -> keys.add(prefix + nestedKey));
            } else {
                keys.add(key);
            }
        }
        return keys;
    }
}
