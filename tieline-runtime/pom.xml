<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tieline</groupId>
    <artifactId>tieline-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>tieline-runtime</artifactId>
  <description>The event loop and disk interfaces, wire primitives and control calls</description>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
