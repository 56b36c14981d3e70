package io.cinnabar.benchmark.metrics;

/** The least-squares line through a series of points. */
public final class LinearFit {
    private long count;
    private double meanX;
    private double meanY;
    private double sumOfSquaresX;
    private double sumOfProducts;

    public void addPoint(double x, double y) {
        count++;
        double deltaX = x - meanX;
        meanX += deltaX / (double) count;
        meanY += (y - meanY) / (double) count;
        sumOfSquaresX += deltaX * (x - meanX);
        sumOfProducts += deltaX * (y - meanY);
    }

    /** Returns false unless two points differ in x. */
    public boolean hasSlope() {
        return sumOfSquaresX > 0;
    }

    public double getSlope() {
        return sumOfProducts / sumOfSquaresX;
    }
}
