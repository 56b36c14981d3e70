/** Stops and times as evidence that two trips or departures are one physical train. */
package io.cinnabar.timetable.itinerary;
