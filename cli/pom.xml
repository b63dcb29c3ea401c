<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.signalbox</groupId>
    <artifactId>signalbox</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>signalbox-cli</artifactId>
  <description>The signalbox command: configuration, and the wiring of each kind of node.</description>

  <dependencies>
    <dependency>
      <groupId>io.signalbox</groupId>
      <artifactId>signalbox-host</artifactId>
    </dependency>
    <dependency>
      <groupId>io.signalbox</groupId>
      <artifactId>signalbox-store</artifactId>
    </dependency>
    <dependency>
      <groupId>io.signalbox</groupId>
      <artifactId>signalbox-layer</artifactId>
    </dependency>
    <dependency>
      <groupId>io.signalbox</groupId>
      <artifactId>signalbox-bench</artifactId>
    </dependency>
  </dependencies>
</project>
