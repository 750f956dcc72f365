<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tieline</groupId>
    <artifactId>tieline-parent</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>tieline-admin</artifactId>
  <description>Operator workflows and certificates</description>
  <dependencies>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
  </dependencies>
</project>
