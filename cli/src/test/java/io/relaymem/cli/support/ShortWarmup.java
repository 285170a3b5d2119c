package io.relaymem.cli.support;

import io.relaymem.server.warmup.NodeWarmup;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junitpioneer.jupiter.SetSystemProperty;

/** Starts the nodes of a test class with half the CPU time. It is for tests without a load and without a bound on a reply's time. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@SetSystemProperty(key = NodeWarmup.MODE_PROPERTY, value = "short")
public @interface ShortWarmup {}
