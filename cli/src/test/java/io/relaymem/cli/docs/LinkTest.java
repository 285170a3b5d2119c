package io.relaymem.cli.docs;

import static io.relaymem.cli.docs.MarkdownPage.PROJECT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.filefilter.NameFileFilter;
import org.apache.commons.io.filefilter.SuffixFileFilter;
import org.junit.jupiter.api.Test;

/** Every reference to a page of the documentation resolves. */
class LinkTest {
    private static final Pattern PAGE_PATH =
            Pattern.compile("(?<![\\w/-])(?:\\.\\./)*((?:docs|journal)/[\\w./-]+\\.md(?:#[\\w-]+)?)");

    /** Suffixes of file names, so they include the scripts {@code relaymem} and {@code .ci/run}. */
    private static final List<String> SOURCE_SUFFIXES = List.of(
            ".java .py .ts .js .mjs .sh .json .xml .yml .yaml .toml .options .service .html Dockerfile relaymem run"
                    .split(" "));

    private record Link(Path source, Path baseDirectory, String target) {
        boolean isBroken() {
            String[] parts = target.split("#", 2);
            Path file = parts[0].isEmpty() ? source : baseDirectory.resolve(parts[0]);
            return !Files.exists(file)
                    || (parts.length == 2
                            && !MarkdownPage.readFile(file).listAnchors().contains(parts[1]));
        }

        @Override
        public String toString() {
            return source + ": " + target;
        }
    }

    @Test
    void relativeLinksAndTheirAnchorsResolve() throws IOException {
        List<MarkdownPage> pages = new ArrayList<>(MarkdownPage.readManual());
        pages.add(MarkdownPage.readPage("CHANGELOG.md"));
        pages.add(MarkdownPage.readPage("journal/README.md"));

        assertThat(pages.stream()
                        .flatMap(page -> page.listRelativeLinks().stream()
                                .map(target -> new Link(page.file(), page.file().resolveSibling(""), target))))
                .isNotEmpty()
                .filteredOn(Link::isBroken)
                .isEmpty();
    }

    @Test
    void pagesThatSourceFilesNameExist() throws IOException {
        List<Link> links = new ArrayList<>();
        for (File file : listSourceFiles()) {
            PAGE_PATH
                    .matcher(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1))
                    .results()
                    .forEach(path -> links.add(new Link(file.toPath(), PROJECT_DIRECTORY, path.group(1))));
        }

        assertThat(links).isNotEmpty().filteredOn(Link::isBroken).isEmpty();
    }

    private static Iterable<File> listSourceFiles() {
        return FileUtils.listFiles(
                PROJECT_DIRECTORY.toFile(),
                // The generated openapi.ts can be older than openapi.json.
                new SuffixFileFilter(SOURCE_SUFFIXES).and(new NameFileFilter("openapi.ts").negate()),
                new NameFileFilter(
                                "target", "node_modules", "dist", ".git", ".mypy_cache", ".pytest_cache", "__pycache__")
                        .negate());
    }
}
