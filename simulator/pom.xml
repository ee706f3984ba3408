<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.anabranch</groupId>
    <artifactId>anabranch</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>anabranch-simulator</artifactId>
  <description>Runs a whole deployment in one thread from one seed, and checks its invariants</description>

  <dependencies>
    <dependency>
      <groupId>dev.anabranch</groupId>
      <artifactId>anabranch-testkit</artifactId>
    </dependency>
  </dependencies>
</project>
