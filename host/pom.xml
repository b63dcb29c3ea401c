<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.signalbox</groupId>
    <artifactId>signalbox</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>signalbox-host</artifactId>
  <description>The runtime on a real machine: Netty and the file system.</description>

  <dependencies>
    <dependency>
      <groupId>io.signalbox</groupId>
      <artifactId>signalbox-runtime</artifactId>
    </dependency>
  </dependencies>
</project>
