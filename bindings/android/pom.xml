<!-- What the library is compiled against and tested with. `scripts/android.sh` fetches these, so no Android SDK is needed. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>swarmcast</groupId>
  <artifactId>android-tools</artifactId>
  <version>1</version>
  <packaging>pom</packaging>

  <properties>
    <media3>1.4.1</media3>
    <android>14-robolectric-10818077</android>
  </properties>

  <repositories>
    <repository><id>central</id><url>https://repo.maven.apache.org/maven2</url></repository>
    <repository><id>google</id><url>https://dl.google.com/android/maven2</url></repository>
  </repositories>

  <dependencies>
    <dependency><groupId>org.jetbrains.kotlin</groupId><artifactId>kotlin-compiler-embeddable</artifactId><version>2.2.21</version></dependency>
    <dependency><groupId>net.java.dev.jna</groupId><artifactId>jna</artifactId><version>5.18.1</version></dependency>
    <dependency><groupId>androidx.annotation</groupId><artifactId>annotation-jvm</artifactId><version>1.8.0</version></dependency>
    <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId><version>33.5.0-jre</version></dependency>
    <dependency><groupId>com.google.truth</groupId><artifactId>truth</artifactId><version>1.4.4</version></dependency>
    <dependency><groupId>org.robolectric</groupId><artifactId>robolectric</artifactId><version>4.14.1</version></dependency>
    <dependency><groupId>junit</groupId><artifactId>junit</artifactId><version>4.13.2</version></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <configuration>
          <outputDirectory>${out}/lib</outputDirectory>
          <!-- These are taken without what they depend on. -->
          <artifactItems>
            <item><groupId>androidx.media3</groupId><artifactId>media3-common</artifactId><version>${media3}</version><type>aar</type></item>
            <item><groupId>androidx.media3</groupId><artifactId>media3-container</artifactId><version>${media3}</version><type>aar</type></item>
            <item><groupId>androidx.media3</groupId><artifactId>media3-database</artifactId><version>${media3}</version><type>aar</type></item>
            <item><groupId>androidx.media3</groupId><artifactId>media3-datasource</artifactId><version>${media3}</version><type>aar</type></item>
            <item><groupId>androidx.media3</groupId><artifactId>media3-decoder</artifactId><version>${media3}</version><type>aar</type></item>
            <item><groupId>androidx.media3</groupId><artifactId>media3-exoplayer</artifactId><version>${media3}</version><type>aar</type></item>
            <item><groupId>androidx.media3</groupId><artifactId>media3-exoplayer-hls</artifactId><version>${media3}</version><type>aar</type></item>
            <item><groupId>androidx.media3</groupId><artifactId>media3-extractor</artifactId><version>${media3}</version><type>aar</type></item>
            <item><groupId>androidx.media3</groupId><artifactId>media3-test-utils</artifactId><version>${media3}</version><type>aar</type></item>
            <item><groupId>androidx.tracing</groupId><artifactId>tracing</artifactId><version>1.1.0</version><type>aar</type></item>
            <item><groupId>org.robolectric</groupId><artifactId>android-all</artifactId><version>${android}</version><outputDirectory>${out}/api</outputDirectory></item>
            <item><groupId>org.robolectric</groupId><artifactId>android-all-instrumented</artifactId><version>${android}-i7</version><outputDirectory>${out}/sdk</outputDirectory></item>
            <!-- Robolectric also opens the newest that it knows. -->
            <item><groupId>org.robolectric</groupId><artifactId>android-all-instrumented</artifactId><version>15-robolectric-12650502-i7</version><outputDirectory>${out}/sdk</outputDirectory></item>
          </artifactItems>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
