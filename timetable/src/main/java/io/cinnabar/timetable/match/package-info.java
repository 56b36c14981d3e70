/** Decides which loaded departure each train of a feed is; start at {@link io.cinnabar.timetable.match.TrainMatcher}. */
package io.cinnabar.timetable.match;
