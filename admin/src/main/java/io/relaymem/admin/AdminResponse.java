package io.relaymem.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.support.JsonFiles;

/** An HTTP response of a node. */
public record AdminResponse(int statusCode, String body) {
    public JsonNode parseJson() {
        try {
            return JsonFiles.MAPPER.readTree(body);
        } catch (JsonProcessingException e) {
            throw new ClusterException(
                    "the body of the HTTP " + statusCode + " response is not JSON; expected a relaymem node", e);
        }
    }

    /** Returns the body of a successful response, and throws the error of any other. */
    public JsonNode requireSuccess() {
        JsonNode json = parseJson();
        if (statusCode == 200) {
            return json;
        }
        JsonNode error = json.path("error");
        throw new AdminException(
                error.path("code").asText("HTTP_" + statusCode),
                error.path("message").asText(),
                error.path("retryable").asBoolean());
    }
}
