import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import java.time.Duration;
import java.util.List;

/** The load of ClientProcess, for the Java client on the class path. It prints a line for each round, and exits at any error. */
final class ClientLoad {
    private static final String NAMESPACE = "java-client";

    public static void main(String[] arguments) throws InterruptedException {
        try (RelaymemClient client = RelaymemClient.connect(arguments[0])) {
            float[] vector = new float[client.fetchDimension()];
            vector[0] = 1;
            long version = 0;
            for (int round = 0; !System.out.checkError(); round++) {
                String text = "round " + round;
                Change change = Change.remember("m", text)
                        .withVector(vector)
                        .withMetadata("{\"round\":" + round + "}")
                        .withTtl(Duration.ofHours(1));
                version = client.write(NAMESPACE, change.ifVersion(version)).index();
                Query list = Query.list().withFilter("{\"metadata\":{\"round\":" + round + "}}");
                for (Query query : List.of(Query.get("m"), Query.search(vector), list)) {
                    List<Memory> memories = client.recall(NAMESPACE, query).memories();
                    if (memories.size() != 1
                            || memories.getFirst().version() != version
                            || !memories.getFirst().text().equals(text)) {
                        throw new AssertionError("expected version " + version + ", got " + memories);
                    }
                }
                System.out.println(round);
                Thread.sleep(10);
            }
        }
    }
}
