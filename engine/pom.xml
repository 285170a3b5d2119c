<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.relaymem</groupId>
    <artifactId>relaymem</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>relaymem-engine</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.relaymem</groupId>
      <artifactId>relaymem-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.lucene</groupId>
      <artifactId>lucene-analysis-icu</artifactId>
      <!-- Another version can change the terms, and so keyword scores until all nodes run it. -->
      <version>10.3.1</version>
    </dependency>
  </dependencies>
</project>
