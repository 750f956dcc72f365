package io.tieline.connectors;

import java.util.List;

/**
 * How far a feed may confirm.
 *
 * @param commonMark holds for every site
 * @param siteMarks by site index; a later mark that holds for that site alone
 */
record FeedMarks(long commonMark, List<Long> siteMarks) {
  static final FeedMarks UNLIMITED = new FeedMarks(Long.MAX_VALUE, List.of());

  long getSiteMark(int siteIndex) {
    return siteIndex < siteMarks.size()
        ? Math.max(commonMark, siteMarks.get(siteIndex))
        : commonMark;
  }

  long getLatestMark() {
    return siteMarks.stream().reduce(commonMark, Math::max);
  }
}
