/** Details: immutable byte strings that are stored outside the images. */
package io.cinnabar.engine.details;
