<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tieline</groupId>
    <artifactId>tieline-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>tieline-store</artifactId>
  <description>Immutable segments of rows by series, and their files, without I/O</description>
  <dependencies>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
  </dependencies>
</project>
