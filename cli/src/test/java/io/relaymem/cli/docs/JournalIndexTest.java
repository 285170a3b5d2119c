package io.relaymem.cli.docs;

import static io.relaymem.cli.docs.MarkdownPage.PROJECT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JournalIndexTest {
    @Test
    void indexLinksEveryEntry() {
        assertThat(PROJECT_DIRECTORY.resolve("journal").toFile().list())
                .filteredOn(name -> name.endsWith(".md") && !name.equals("README.md"))
                .isNotEmpty()
                .isSubsetOf(MarkdownPage.readPage("journal/README.md").listRelativeLinks());
    }
}
