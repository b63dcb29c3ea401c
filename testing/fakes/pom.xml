<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.signalbox</groupId>
    <artifactId>signalbox</artifactId>
    <version>0.6.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>signalbox-fakes</artifactId>
  <description>The runtime and a store in one deterministic thread.</description>

  <dependencies>
    <dependency>
      <groupId>io.signalbox</groupId>
      <artifactId>signalbox-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>io.signalbox</groupId>
      <artifactId>signalbox-store-contract</artifactId>
    </dependency>
  </dependencies>
</project>
