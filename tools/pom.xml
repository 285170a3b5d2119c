<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.relaymem</groupId>
    <artifactId>relaymem</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>relaymem-tools</artifactId>

  <description>The class path of all commands: those of the module cli, and the test tools</description>

  <properties>
    <jar.mainClass>io.relaymem.cli.Main</jar.mainClass>
    <jar.addClasspath>true</jar.addClasspath>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.relaymem</groupId>
      <artifactId>relaymem-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.relaymem</groupId>
      <artifactId>relaymem-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>io.relaymem</groupId>
      <artifactId>relaymem-verification</artifactId>
    </dependency>
    <dependency>
      <groupId>io.relaymem</groupId>
      <artifactId>relaymem-simulator</artifactId>
    </dependency>
  </dependencies>
</project>
