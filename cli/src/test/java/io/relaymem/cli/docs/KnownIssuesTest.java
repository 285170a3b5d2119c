package io.relaymem.cli.docs;

import static io.relaymem.cli.docs.MarkdownPage.PROJECT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.FilenameUtils;
import org.junit.jupiter.api.Test;

/** The known issues and the tests that are expected to fail agree, in both directions. */
class KnownIssuesTest {
    private static final Pattern TEST_NAME = Pattern.compile("\\w+Test#\\w+");
    private static final Pattern EXPECTED_FAILURE = Pattern.compile("(?ms)^ *@ExpectedToFail.*?^ *void (\\w+)\\(");

    private final String text = MarkdownPage.readPage("docs/known-issues.md").text();

    @Test
    void pageNamesExactlyTheTestsThatAreExpectedToFail() throws IOException {
        assertThat(TEST_NAME.matcher(text).results().map(MatchResult::group))
                .containsExactlyInAnyOrderElementsOf(findExpectedFailures());
    }

    @Test
    void eachIssueNamesATest() {
        assertThat(Splitter.on("\n- ").splitToStream(text).skip(1))
                .isNotEmpty()
                .allSatisfy(issue -> assertThat(issue).containsPattern(TEST_NAME));
    }

    private static List<String> findExpectedFailures() throws IOException {
        List<String> testNames = new ArrayList<>();
        for (File module : PROJECT_DIRECTORY.toFile().listFiles(file -> new File(file, "src/test/java").exists())) {
            for (File source : FileUtils.listFiles(new File(module, "src/test/java"), new String[] {"java"}, true)) {
                String className = FilenameUtils.getBaseName(source.getName());
                EXPECTED_FAILURE
                        .matcher(Files.readString(source.toPath()))
                        .results()
                        .forEach(method -> testNames.add(className + "#" + method.group(1)));
            }
        }
        return testNames;
    }
}
