package io.relaymem.engine.store;

/** Observes the stored records of one partition, on its writer's thread. Expiry changes none until they are freed. */
public interface ChangeListener {
    /** The namespace was created or is being dropped, so that nothing of its earlier content remains. */
    void onNamespaceReset(long namespace);

    /** {@code record} is the namespace's new last record. It replaces any with its id. */
    void onRecordAdded(long namespace, long record);

    void onRecordDeleted(long namespace, long record);
}
