/**
 * The formats and the rules of releases 0.1.0 and c1a6d1b. Their log entries cannot be converted: replicas replay them from
 * different indexes and must reach the digest that those releases reached, so each entry keeps the rules of its version.
 */
package io.relaymem.engine.compat;
