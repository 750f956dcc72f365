<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tieline</groupId>
    <artifactId>tieline-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>tieline-protocol</artifactId>
  <description>Schemas, the cluster map, ingest routing and links, without I/O</description>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
