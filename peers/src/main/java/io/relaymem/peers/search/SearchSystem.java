package io.relaymem.peers.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A running system under {@link SearchCommand}. Any thread may call it. */
interface SearchSystem extends AutoCloseable {
    int RESULT_COUNT = 10;
    String TEXT = "x".repeat(220);

    /** A memory. Its metadata has the {@code group}. */
    record Row(int id, int group, float[] vector) {
        String formatMetadata() {
            return "{\"group\":" + group + ",\"status\":\"open\"}";
        }
    }

    void storeRows(int namespace, List<Row> rows);

    void deleteRow(int namespace, int id);

    default void createIndexes() {}

    /** Sets pgvector's {@code hnsw.ef_search} for later searches, while none is running. */
    default void setEfSearch(int efSearch) {}

    /** Returns the ids of the nearest memories, after receiving their texts and metadata. With a {@code group}, only its memories count. */
    List<Integer> searchMemories(int namespace, float[] vector, @Nullable Integer group);

    List<Long> listProcessIds();

    @Override
    void close();
}
