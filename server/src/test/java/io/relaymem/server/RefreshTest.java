package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.getElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.server.testing.SocketClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Tests {@code refresh} over both protocols. */
class RefreshTest extends SingleNodeTestBase {
    private static final int VERSION = 1;
    private static final int EXPIRES_AT_MS = 9;

    private static SocketClient http;
    private static SocketClient resp;

    @BeforeAll
    static void connectClients() throws IOException {
        http = cluster.connectHttp(1);
        resp = cluster.connectResp(1);
    }

    @Test
    void refreshChangesOnlyTheExpiryTimeAndItsRetryChangesNothing() throws IOException {
        resp.callInline("MEM.REMEMBER u m REQID r1 TEXT kept TAG t TTL 600000");
        List<?> stored = getRow("u");
        String refresh = "MEM.REFRESH u m REQID r2 TTL 900000 IFVERSION " + stored.get(VERSION);

        Object result = resp.callInline(refresh);
        assertThat(getElement(result, 2)).isEqualTo(1L);
        assertThat(getRow("u").subList(0, EXPIRES_AT_MS)).isEqualTo(stored.subList(0, EXPIRES_AT_MS));
        assertThat((long) getRow("u").get(EXPIRES_AT_MS) - (long) stored.get(EXPIRES_AT_MS))
                .isGreaterThan(299_000);

        http.postJson("/v1/refresh", "{'namespace':'u','id':'m','request_id':'r3','ttl_ms':9000000}");
        assertThat(resp.callInline(refresh)).isEqualTo(result);
        assertThat((long) getRow("u").get(EXPIRES_AT_MS) - (long) stored.get(EXPIRES_AT_MS))
                .isGreaterThan(8_000_000);
        assertThat(http.postJson("/v1/get", "{'namespace':'u','id':'m'}").body())
                .contains("\"version\":" + stored.get(VERSION) + ",");
    }

    @Test
    void conditionalUpdateSucceedsAfterARefreshAndChangesTheVersion() throws IOException {
        Object version = getElement(resp.callInline("MEM.REMEMBER v m REQID r1 TEXT old"), 1);
        resp.callInline("MEM.REFRESH v m REQID r2 TTL 600000");

        Object index = getElement(resp.callInline("MEM.UPDATE v m REQID r3 TEXT new IFVERSION " + version), 1);

        assertThat(getRow("v").subList(0, 3)).isEqualTo(List.of("m", index, "new"));
        assertThat(resp.callInline("MEM.REFRESH v m REQID r4 TTL 1 IFVERSION " + version))
                .asString()
                .contains("VERSION_MISMATCH");
    }

    @Test
    void refusesAnAbsentMemoryAMissingTtlAndContent() throws IOException {
        assertThat(resp.callInline("MEM.REFRESH w m REQID r1 TTL 5")).asString().contains("NOT_FOUND");
        assertThat(resp.callInline("MEM.REFRESH w m REQID r2")).asString().contains("ttl_ms is required");
        assertThat(resp.callInline("MEM.REFRESH w m REQID r3 TTL 5 TEXT t"))
                .asString()
                .contains("text is not allowed in this refresh operation");
    }

    private static List<?> getRow(String namespace) throws IOException {
        return (List<?>) getElement(resp.callInline("MEM.GET " + namespace + " m FULL"), 2, 0);
    }
}
