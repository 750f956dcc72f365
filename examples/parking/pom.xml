<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tieline</groupId>
    <artifactId>tieline-parent</artifactId>
    <version>0.3.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tieline-example-parking</artifactId>
  <description>An example application: free parking spaces per garage and city</description>
  <dependencies>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-csv</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tieline</groupId>
      <artifactId>tieline-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <finalName>parking</finalName>
  </build>
</project>
