<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.signalbox</groupId>
    <artifactId>signalbox</artifactId>
    <version>0.6.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>signalbox-protocol</artifactId>
  <description>ZooKeeper's client protocol: frames to values and back.</description>

  <dependencies>
    <dependency>
      <groupId>org.apache.zookeeper</groupId>
      <artifactId>zookeeper-jute</artifactId>
    </dependency>
    <dependency>
      <groupId>io.signalbox</groupId>
      <artifactId>signalbox-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
    </dependency>
    <dependency>
      <groupId>com.clickhouse</groupId>
      <artifactId>clickhouse-data</artifactId>
    </dependency>
  </dependencies>
</project>
