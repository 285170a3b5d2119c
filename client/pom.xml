<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.relaymem</groupId>
    <artifactId>relaymem</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>relaymem-client</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.relaymem</groupId>
      <artifactId>relaymem-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.errorprone</groupId>
      <artifactId>error_prone_annotations</artifactId>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
