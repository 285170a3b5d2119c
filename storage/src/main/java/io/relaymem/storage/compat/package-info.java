/**
 * Reads the files of earlier releases. The other packages decode only the formats that this build writes, and each of their
 * readers calls this package at one point.
 */
package io.relaymem.storage.compat;
