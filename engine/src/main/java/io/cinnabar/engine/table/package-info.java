/** Data structures that state machines keep inside one part of a segment. */
package io.cinnabar.engine.table;
