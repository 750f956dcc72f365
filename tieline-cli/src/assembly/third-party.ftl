Third-party notices

The directory lib contains these libraries, unmodified. Each keeps its authors' copyright and license, and any
license and notice files that they put into its jar. Its source code is at its project's address, and on Maven Central.
<#list dependencyMap as entry>
<#assign project = entry.getKey()>

${project.groupId}:${project.artifactId}:${project.version}
  Project: ${project.url!project.name}
<#list project.licenses as license>
  License: ${license.name!""}<#if license.url??>, ${license.url}</#if>
</#list>
</#list>
