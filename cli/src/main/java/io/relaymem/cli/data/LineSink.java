package io.relaymem.cli.data;

import java.io.IOException;

/** Receives the lines of an export, without line ends. */
interface LineSink {
    void writeLine(String line) throws IOException;
}
