/** Checks the data of earlier releases where that needs both the log and the engine. */
package io.relaymem.server.compat;
