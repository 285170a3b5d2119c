package io.relaymem.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** A page of the documentation, or one section of it. */
public record MarkdownPage(Path file, String text) {
    /** Tests run in their module's directory. */
    public static final Path PROJECT_DIRECTORY = Path.of("..");

    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```(\\w*)\\n(.*?)^ *```$");
    private static final Pattern CODE_SPAN = Pattern.compile("`([^`]+)`");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
    private static final Pattern LINK = Pattern.compile("(?:]\\(|(?:src|href)=\")([^\\s)\"]+)");
    private static final Pattern TABLE_BODY = Pattern.compile("(?m)^\\|[-|]+\\n((?:\\|.*\\n)+)");

    /** Reads the page at {@code path}, which is relative to the project's directory. */
    public static MarkdownPage readPage(String path) {
        return readFile(PROJECT_DIRECTORY.resolve(path));
    }

    static MarkdownPage readFile(Path file) {
        return new MarkdownPage(file, Uncheck.get(() -> Files.readString(file)));
    }

    /** Returns the READMEs and all pages below {@code docs}. */
    public static List<MarkdownPage> readManual() throws IOException {
        try (Stream<Path> files = Files.walk(PROJECT_DIRECTORY.resolve("docs"))) {
            return Stream.concat(
                            Stream.of("README.md", "python/README.md", "typescript/README.md")
                                    .map(MarkdownPage::readPage),
                            files.filter(file -> file.toString().endsWith(".md"))
                                    .map(MarkdownPage::readFile))
                    .toList();
        }
    }

    public static List<String> findCodeSpans(String markdown) {
        return CODE_SPAN.matcher(markdown).results().map(span -> span.group(1)).toList();
    }

    /** Returns the text between the second-level {@code heading} and the next such heading. */
    public MarkdownPage getSection(String heading) {
        Matcher section = Pattern.compile("(?ms)^## " + Pattern.quote(heading) + "\\n(.*?)(?=^## |\\z)")
                .matcher(text);
        assertThat(section.find()).as("heading '%s' in %s", heading, file).isTrue();
        return new MarkdownPage(file, section.group(1));
    }

    /** Returns the cells of the rows of all tables, without their headers. */
    public List<List<String>> listTableRows() {
        return TABLE_BODY
                .matcher(text)
                .results()
                .flatMap(body -> body.group(1).lines())
                .map(row -> Arrays.stream(row.split("(?<!\\\\)\\|"))
                        .skip(1)
                        .map(String::strip)
                        .toList())
                .toList();
    }

    /** Returns the code spans in the first column of all tables. */
    public List<String> listTableKeys() {
        return listTableRows().stream()
                .flatMap(row -> findCodeSpans(row.getFirst()).stream())
                .toList();
    }

    /** Returns the code blocks that are marked with one of {@code languages}. An unmarked block has the language "". */
    public List<String> listCodeBlocks(String... languages) {
        return CODE_BLOCK
                .matcher(text)
                .results()
                .filter(block -> List.of(languages).contains(block.group(1)))
                .map(block -> block.group(2))
                .toList();
    }

    public List<String> listCodeSpans() {
        return findCodeSpans(removeCodeBlocks());
    }

    List<String> listRelativeLinks() {
        return LINK.matcher(CODE_SPAN.matcher(removeCodeBlocks()).replaceAll(""))
                .results()
                .map(link -> link.group(1))
                .filter(target -> !target.contains("://"))
                .toList();
    }

    /** Returns the anchors that GitHub derives from the headings. */
    Set<String> listAnchors() {
        Set<String> anchors = new HashSet<>();
        HEADING.matcher(removeCodeBlocks()).results().forEach(heading -> {
            String anchor = heading.group(1)
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\p{L}\\p{N}_ -]", "")
                    .replace(' ', '-');
            String uniqueAnchor = anchor;
            for (int suffix = 1; !anchors.add(uniqueAnchor); suffix++) {
                uniqueAnchor = anchor + "-" + suffix;
            }
        });
        return anchors;
    }

    private String removeCodeBlocks() {
        return CODE_BLOCK.matcher(text).replaceAll("");
    }
}
