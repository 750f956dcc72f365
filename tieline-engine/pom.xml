<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tieline</groupId>
    <artifactId>tieline-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>tieline-engine</artifactId>
  <description>Partitions, the catalog, topology changes and rules, without I/O</description>
  <dependencies>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-raft</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-store</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
