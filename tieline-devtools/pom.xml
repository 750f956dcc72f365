<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tieline</groupId>
    <artifactId>tieline-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>tieline-devtools</artifactId>
  <description>Local clusters, the network emulator and the load generator</description>
  <dependencies>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-grid</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
