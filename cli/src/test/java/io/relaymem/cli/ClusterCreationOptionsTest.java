package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cli.option.ClusterCreationOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The default protection of a new cluster. */
class ClusterCreationOptionsTest {
    @ParameterizedTest
    @CsvSource({
        "--hosts=127.0.0.2, false",
        "--tls, true",
        "--hosts=192.0.2.1, true",
        "--hosts=192.0.2.1 --no-tls, false"
    })
    void hostsBeyondLoopbackUseTlsByDefault(String arguments, boolean expectsTls) {
        ClusterCreationOptions options =
                CommandLine.populateCommand(new ClusterCreationOptions(), arguments.split(" ", -1));

        assertThat(options.createBuilder().build().tls()).isEqualTo(expectsTls);
    }
}
